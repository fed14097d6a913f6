# The length of the manual

The manual had 26,900 words against a target of about 25,000, and was already terse, so shorter sentences would have made it cryptic. Instead:

- Limits that both a guide and the known issues described now stand only in the known issues, unless the reader can act on them.
- Three listings became runnable files in `examples/`, which the same tests run. The reference firmware's instructions moved next to its source, the proxy's into `deploy/nginx.conf`, and the upgrade from 0.1.0 and 0.2.0 into the changelog. Those words moved; they were not saved.
- The command reference no longer lists bare option names, since only `--help` explained them.
- The curl walk-through lost its compact download, which the protocol reference specifies.
- Constants that no reader acts on moved here, unless another entry already had them.

Turning tables into lists would have lowered `wc -w`, which counts each `|`, but not the time to read them. It was not done.

The same review found that the section on rolling restarts had another section's commands since the manual's reorganization, and restarted nothing. No test runs that page. The lowest data caps were also rounded down, to values that the coordinator refuses.

## Details that left the manual

They hold for release 0.4.0.

### The gate

- After a trial of probes with a gain, newer versions are served for as long as the reported losses rule out a rise, and later trials verify them. Probes serve a candidate 6 to 15 versions after its own. Without reported losses, they miss the bias of local Adam, and withhold a minority's gain that costs the majority, since faulty firmware looks the same.
- The fleet is asked for about 1,000 validations an hour after the first hour, and 42 after a day without a large gain. A fleet of over 3,000 devices is asked for up to ten times as many.
- With fewer than three validators, a trial takes four times `validation.report_timeout_seconds`. A lost validation request can delay a trial by that timeout.
- A cohort or label of 5% of the fleet that goes offline is missed at once, and awaited for an hour.
- A noisy hook is called repeatedly. Once a hook is removed, the default policy keeps the served weights until the gate accepts newer ones.
- Only the gate's trials add detection scores. They travel as a histogram of under 4 KB, so with over 32 anomaly scores per device, recall is interpolated.

### Monitoring

- The values of a hold's `cause` are those of `HoldCause` in `serving/state.py`.
- Mean losses omit values above 10,000 times the median. The limits of an abnormal update are looser where norms vary widely.
- The dashboard has 256 periods, the last 50 events of each kind and the last 200 decisions.
- A node drops a log line that it cannot write within 0.2 s.
- A node logs a repeated lookup of a device once in ten minutes. Audited reads fail if the ledger cannot commit.

### Scheduling

A device that has waited three times as long as expected is always admitted.

### Readings

Duplicate rows count once, and the hour that daylight saving repeats is averaged. Totals and constant days are dropped. Negative loads count as 0, and each meter's load is divided by its mean and compressed with `log(1 + x)`.

### Erasure

A node with over 4,096 files and no archive deletes them in groups, which adds up to 1/1000 of the age per series of files. A paused virtual machine, an update that was pending during an outage, or a seal from before erasure was on can also make it late. `maintenance_failing` appears once the delay exceeds three hours, or three tenths of a shorter age.

### Storage and nodes

- Files are named `KIND-WRITER-INCARNATION-TOKEN-NUMBER`, where the incarnation identifies one start of a node.
- At the default rate, four nodes rebuild 1 TB in about an hour. Even with pruning, a node keeps about four policy states, and one open file of up to `storage.max_file_bytes` for each process that writes to it.
- A record has at most 1.4 MB. Damage that makes etcd hang delays a cold start by 30 s, or 90 s if that member must be verified. The tested releases of etcd are 3.4.16, 3.4.23 and 3.5.16.
- On SIGTERM, a node gives its requests 10 s to finish.
- If an answer does not need the request's body, the connection closes, unless that body has already arrived and has a `Content-Length` of at most 256 KiB. The C client ignores a date in `Retry-After`.
- On a Python with a built-in `_ssl` module, or after 3.14, each worker keeps its own TLS ticket key until it restarts, and few sessions resume.

### Segment records

A `segment` record names one extent, and each of its headers is `[device_id, base_version, digest, sample_count, training_loss, norm, encoding, offset, work_fraction, downloaded_bytes, role_norms]`, where `offset` locates the payload in the extent. From format 3 on, `role_norms` holds the norms of the parameters and of the running statistics, or nil without statistics. A `batch` record [packs](../src/fedpace/ledger/segments.py) several segments.

### Fault tests

```sh
make fault-test                             # about 20 minutes on 16 cores
make fault-test ARGS='lost_disks --seconds 600 --seed 7'
make fuzz-etcd                              # random damage to etcd's files
python -m tests.faults.external --help      # for an installation on other machines
```

A check reads only the recorded requests, the fault log and the export, and fails without evidence. A traceback or secret in a log, a false report of corruption, an unexpected exit, or a node that is not restored within 90 s is a violation too. Some scenarios need root, iproute2, loop devices, `strace` or cores of their own, and some 6 GB of memory or 25 GB of disk. CI runs one for each commit.
