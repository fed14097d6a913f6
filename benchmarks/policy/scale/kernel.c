/* Runs a program of graph.py forward and backward, with one minibatch row in each vector lane. */
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#ifdef __SSE__
#include <xmmintrin.h>
#endif

enum { LANE_COUNT = 16, TILE_SIZE = 8 };
typedef float Lanes __attribute__((vector_size(4 * LANE_COUNT), aligned(4)));
typedef int32_t Integers __attribute__((vector_size(4 * LANE_COUNT)));
#define LOOP(index, count) for (int index = 0; index < (count); index++)
#define INLINE static inline __attribute__((always_inline))

/* These enumerations and structures have counterparts in graph.py and trainer.py. */
enum { DENSE, EMBED, PARAMETER, TAKE, ADD, MULTIPLY, SUM, CROSS_ENTROPY,
       AFFINE, RELU, SIGMOID, EXP, LOG, INVERSE_ROOT };
enum { SGD, MOMENTUM, ADAM };
typedef struct {
  int32_t code, output, output_size, input, input_size, operand, second_operand;
  float factor, constant;
} Instruction;
typedef struct {
  const Instruction *instructions;
  const int32_t *indexes;
  int32_t instruction_count, slot_count, row_width, parameter_count;
} Program;
typedef struct { int32_t optimizer, batch_size, row_count; float rate, max_gradient_norm; } Training;
typedef struct { const float *weights; const _Float16 *rows; int64_t first_row, step_count; } Job;

INLINE Lanes splat(float value) { return value - (Lanes){0}; }
INLINE Lanes select_lanes(Integers mask, Lanes left, Lanes right) {
  return (Lanes)((mask & (Integers)left) | (~mask & (Integers)right));
}
INLINE Lanes compute_exp(Lanes x) {
  x = select_lanes(x > 40, splat(40), select_lanes(x < -40, splat(-40), x));
  Integers power = __builtin_convertvector(x * 1.44269504f + 127.5f, Integers);
  Lanes r = x - __builtin_convertvector(power - 127, Lanes) * 0.69314718f;
  Lanes series = 1 + r * (1 + r * (.5f + r * (1.f / 6 + r * (1.f / 24 + r * (1.f / 120)))));
  return series * (Lanes)(power << 23);
}
INLINE Lanes compute_log(Lanes x) {
  LOOP(lane, LANE_COUNT) x[lane] = logf(x[lane]);
  return x;
}
INLINE float sum_lanes(Lanes x) {
  LOOP(lane, 8) x[lane] += x[lane + 8];
  LOOP(lane, 4) x[lane] += x[lane + 4];
  return x[0] + x[2] + (x[1] + x[3]);
}

/* y += matrix x, where an element of the matrix is at row * row_stride + column * stride. */
INLINE void add_product(const float *matrix, long row_stride, long stride, const Lanes *x,
                        int column_count, Lanes *y, int row_count) {
  int row = 0;
  for (; row + TILE_SIZE <= row_count; row += TILE_SIZE) {
    Lanes sums[TILE_SIZE];
    LOOP(k, TILE_SIZE) sums[k] = y[row + k];
    LOOP(column, column_count) LOOP(k, TILE_SIZE)
      sums[k] += matrix[(row + k) * row_stride + column * stride] * x[column];
    LOOP(k, TILE_SIZE) y[row + k] = sums[k];
  }
  for (; row < row_count; row++)
    LOOP(column, column_count) y[row] += matrix[row * row_stride + column * stride] * x[column];
}

/* It adds zeros to up to LANE_COUNT - 1 values past the end of `matrix`. */
static void add_outer_products(float *matrix, const Lanes *left, int row_count, const Lanes *right,
                               int column_count) {
  for (int start = 0; start < column_count; start += LANE_COUNT) {
    Lanes block[LANE_COUNT], next[LANE_COUNT];
    LOOP(k, LANE_COUNT) block[k] = start + k < column_count ? right[start + k] : splat(0);
    LOOP(pass, 4) { /* Four perfect shuffles transpose the block. */
      LOOP(k, 8) {
        Integers low = {0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23};
        next[2 * k] = __builtin_shuffle(block[k], block[k + 8], low);
        next[2 * k + 1] = __builtin_shuffle(block[k], block[k + 8], low + 8);
      }
      LOOP(k, LANE_COUNT) block[k] = next[k];
    }
    LOOP(row, row_count) {
      Lanes *target = (Lanes *)(matrix + row * column_count + start), sums[2] = {{0}};
      LOOP(lane, LANE_COUNT) sums[lane % 2] += ((const float *)(left + row))[lane] * block[lane];
      *target += sums[0] + sums[1];
    }
  }
}

/* An elementwise instruction stores its derivative in `slopes`. */
static void run_forward(const Program *program, const float *weights, Lanes *values, Lanes *slopes) {
  LOOP(number, program->instruction_count) {
    const Instruction item = program->instructions[number];
    const Lanes *x = values + item.input, *other = values + item.operand;
    Lanes *y = values + item.output, *slope = slopes + item.output, total = {0};
    const int size = item.output_size, stride = item.second_operand;
    switch (item.code) {
      case DENSE:
        LOOP(k, size) y[k] = splat(item.second_operand < 0 ? 0 : weights[item.second_operand + k]);
        add_product(weights + item.operand, item.input_size, 1, x, item.input_size, y, size);
        break;
      case EMBED:
        LOOP(lane, LANE_COUNT) LOOP(k, size)
          y[k][lane] = weights[item.operand + (int)x[0][lane] * size + k];
        break;
      case PARAMETER: LOOP(k, size) y[k] = splat(weights[item.operand + k]); break;
      case TAKE: LOOP(k, size) y[k] = values[program->indexes[item.operand + k]]; break;
      case ADD: LOOP(k, size) y[k] = x[k] + item.factor * other[k * stride]; break;
      case MULTIPLY: LOOP(k, size) y[k] = x[k] * other[k * stride]; break;
      case SUM: LOOP(k, item.input_size) total += x[k]; *y = item.factor * total; break;
      case CROSS_ENTROPY: {
        Lanes largest = *x, selected = {0};
        LOOP(k, item.input_size) largest = select_lanes(x[k] > largest, x[k], largest);
        LOOP(k, item.input_size) total += compute_exp(x[k] - largest);
        LOOP(k, item.input_size) selected = select_lanes(*other == (float)k, x[k], selected);
        *slope = largest + compute_log(total);
        *y = *slope - selected;
        break;
      }
      case AFFINE:
        LOOP(k, size) slope[k] = splat(item.factor), y[k] = item.factor * x[k] + item.constant;
        break;
      case RELU:
        LOOP(k, size) {
          slope[k] = select_lanes(x[k] > 0, splat(1), splat(item.factor));
          y[k] = slope[k] * x[k];
        }
        break;
      case SIGMOID:
        LOOP(k, size) {
          y[k] = 1 / (1 + compute_exp(-item.factor * x[k]));
          slope[k] = item.factor * y[k] * (1 - y[k]);
        }
        break;
      case EXP: LOOP(k, size) y[k] = slope[k] = compute_exp(x[k]); break;
      case LOG: LOOP(k, size) y[k] = compute_log(x[k]), slope[k] = 1 / x[k]; break;
      case INVERSE_ROOT:
        LOOP(k, size) {
          LOOP(lane, LANE_COUNT) y[k][lane] = 1 / sqrtf(x[k][lane] + item.constant);
          slope[k] = -.5f * y[k] * y[k] * y[k];
        }
        break;
    }
  }
}

static void run_backward(const Program *program, const float *weights, const Lanes *values,
                         const Lanes *slopes, Lanes *adjoints, float *gradient) {
  for (int number = program->instruction_count - 1; number >= 0; number--) {
    const Instruction item = program->instructions[number];
    const Lanes *x = values + item.input, *other = values + item.operand;
    const Lanes *dy = adjoints + item.output, *slope = slopes + item.output;
    Lanes *dx = adjoints + item.input, *dother = adjoints + item.operand;
    const int size = item.output_size, stride = item.second_operand;
    switch (item.code) {
      case DENSE:
        if (item.input >= program->row_width)
          add_product(weights + item.operand, 1, item.input_size, dy, size, dx, item.input_size);
        add_outer_products(gradient + item.operand, dy, size, x, item.input_size);
        if (item.second_operand >= 0)
          LOOP(k, size) gradient[item.second_operand + k] += sum_lanes(dy[k]);
        break;
      case EMBED:
        LOOP(lane, LANE_COUNT) LOOP(k, size)
          gradient[item.operand + (int)x[0][lane] * size + k] += dy[k][lane];
        break;
      case PARAMETER: LOOP(k, size) gradient[item.operand + k] += sum_lanes(dy[k]); break;
      case TAKE: LOOP(k, size) adjoints[program->indexes[item.operand + k]] += dy[k]; break;
      case ADD: LOOP(k, size) dx[k] += dy[k], dother[k * stride] += item.factor * dy[k]; break;
      case MULTIPLY:
        LOOP(k, size) dx[k] += dy[k] * other[k * stride], dother[k * stride] += dy[k] * x[k];
        break;
      case SUM: LOOP(k, item.input_size) dx[k] += item.factor * *dy; break;
      case CROSS_ENTROPY:
        LOOP(k, item.input_size) {
          Lanes target = select_lanes(*other == (float)k, splat(1), splat(0));
          dx[k] += *dy * (compute_exp(x[k] - *slope) - target);
        }
        break;
      default: LOOP(k, size) dx[k] += slope[k] * dy[k];
    }
  }
}

/* Returns the mean loss of `count` rows from `first` on, modulo `total`. Unless `gradient` is null,
   adds the gradient of that loss to it. `slots` has room for 3 * slot_count values. */
static float process_rows(const Program *program, const float *weights, const _Float16 *rows,
                          long first, int count, long total, Lanes *slots, float *gradient) {
  const int width = program->row_width, slot_count = program->slot_count;
  Lanes *slopes = slots + slot_count, *adjoints = slopes + slot_count;
  float loss = 0;
  for (int start = 0; start < count; start += LANE_COUNT) {
    Lanes shares;
    LOOP(lane, LANE_COUNT) {
      const _Float16 *row = rows + (first + (start + lane) % count) % total * width;
      LOOP(column, width) ((float *)(slots + column))[lane] = row[column];
      shares[lane] = start + lane < count ? 1.f / count : 0;
    }
    run_forward(program, weights, slots, slopes);
    loss += sum_lanes(shares * slots[slot_count - 1]);
    if (!gradient) continue;
    memset(adjoints, 0, slot_count * sizeof(Lanes));
    adjoints[slot_count - 1] = shares;
    run_backward(program, weights, slots, slopes, adjoints, gradient);
  }
  return loss;
}

static Lanes *allocate_lanes(size_t count) {
  return memset(aligned_alloc(sizeof(Lanes), count * sizeof(Lanes)), 0, count * sizeof(Lanes));
}

/* `gradient` is null, or has LANE_COUNT values more than the model. */
float compute_loss(const Program *program, const float *weights, const _Float16 *rows, int count,
                   float *gradient) {
  Lanes *slots = allocate_lanes(3 * program->slot_count);
  float loss = process_rows(program, weights, rows, 0, count, count, slots, gradient);
  free(slots);
  return loss;
}

/* Stores each job's update, and its base model's loss on the first minibatch. */
void train_jobs(const Program *program, const Training *training, const Job *jobs, int job_count,
                float *restrict updates, float *losses) {
#ifdef __SSE__
  const unsigned control = _mm_getcsr();
  _mm_setcsr(control | 0x8040); /* Subnormal numbers are slow, so they count as zero. */
#endif
  const int size = program->parameter_count, vector_count = size / LANE_COUNT + 2;
  Lanes *memory = allocate_lanes(4 * vector_count + 3 * program->slot_count);
  float *restrict weights = (float *)memory, *restrict gradient = (float *)(memory + vector_count);
  float *restrict first = (float *)(memory + 2 * vector_count);
  float *restrict second = (float *)(memory + 3 * vector_count);
  LOOP(number, job_count) {
    const Job job = jobs[number];
    memcpy(weights, job.weights, size * sizeof(float));
    LOOP(step, job.step_count) {
      float loss = process_rows(program, weights, job.rows,
                                job.first_row + step * training->batch_size, training->batch_size,
                                training->row_count, memory + 4 * vector_count, gradient);
      if (step == 0) losses[number] = loss;
      float rate = training->rate;
      if (training->max_gradient_norm) {
        Lanes squares = {0}, *vectors = (Lanes *)gradient;
        LOOP(k, vector_count) squares += vectors[k] * vectors[k];
        rate /= fmaxf(1, sqrtf(sum_lanes(squares)) / training->max_gradient_norm);
      }
      if (training->optimizer == ADAM) {
        float first_share = .1 / (1 - pow(.9, step + 1));
        float second_share = .001 / (1 - pow(.999, step + 1));
        LOOP(k, size) {
          first[k] = (1 - first_share) * first[k] + first_share * gradient[k];
          second[k] = (1 - second_share) * second[k] + second_share * gradient[k] * gradient[k];
          weights[k] -= rate * first[k] / (sqrtf(second[k]) + 1e-8f), gradient[k] = 0;
        }
      } else {
        float retention = training->optimizer == MOMENTUM && step + 1 < job.step_count ? .8f : 0;
        LOOP(k, size) weights[k] -= rate * gradient[k], gradient[k] *= retention;
      }
    }
    LOOP(k, size) updates[(long)number * size + k] = weights[k] - job.weights[k];
  }
  free(memory);
#ifdef __SSE__
  _mm_setcsr(control);
#endif
}
