"""The case sets."""

import re
import sys
from functools import partial
from importlib.util import find_spec
from pathlib import Path

from benchmarks.policy.held_out.catalog import list_held_out_cases
from benchmarks.policy.suite import families, households
from benchmarks.policy.suite.case import COLD, PRETRAINED, Case, define_case

_define = partial(define_case, Path(__file__).parent)


def _list_development_cases() -> list[Case]:
    linear, perceptron = families.build_linear, families.build_perceptron
    residual, convolutional = families.build_residual, families.build_convolutional
    recurrent, adapter = families.build_recurrent, families.build_adapter
    tokens, factorization = families.build_token_classifier, families.build_factorization
    readings = partial(_define, skip_reason=households.get_skip_reason())
    torch_reason = households.get_skip_reason() if find_spec("torch") else "torch is not installed"
    return [
        _define("linear-1", COLD, linear, kind="real", initialization="zeros"),
        _define("linear-2", COLD, linear, kind="label", initialization="zeros", device_count=3000),
        _define("linear-3", COLD, linear, kind="real", initialization="pytorch", device_count=30),
        _define("linear-4", PRETRAINED, linear, kind="binary", initialization="small"),
        _define("mlp-1", COLD, perceptron, kind="real"),
        _define("mlp-2", COLD, perceptron, kind="clusters", initialization="small"),
        _define("mlp-3", COLD, perceptron, kind="binary", device_count=3000),
        _define("mlp-4", PRETRAINED, perceptron, kind="label"),
        _define("mlp-5", PRETRAINED, perceptron, kind="real", device_count=50),
        _define("residual-1", COLD, residual, kind="real"),
        _define("residual-2", COLD, residual, kind="clusters"),
        _define("residual-3", COLD, residual, kind="label"),
        _define("residual-4", PRETRAINED, residual, kind="real"),
        _define("normalized-1", COLD, perceptron, kind="label", normalization="batch"),
        _define("normalized-2", COLD, perceptron, kind="real", normalization="layer"),
        _define(
            "normalized-3",
            COLD,
            perceptron,
            kind="clusters",
            normalization="layer",
            initialization="small",
        ),
        _define("normalized-4", PRETRAINED, perceptron, kind="real", normalization="batch"),
        _define("convolutional-1", COLD, convolutional, is_pooled=True),
        _define("convolutional-2", COLD, convolutional, is_pooled=False),
        _define("convolutional-3", COLD, convolutional, is_pooled=True, device_count=40),
        _define("convolutional-4", PRETRAINED, convolutional, is_pooled=True),
        _define("recurrent-1", COLD, recurrent, kind="real", is_gated=False),
        _define("recurrent-2", COLD, recurrent, kind="label", is_gated=True),
        _define("recurrent-3", PRETRAINED, recurrent, kind="real", is_gated=True),
        _define(
            "recurrent-4", PRETRAINED, recurrent, kind="binary", is_gated=False, device_count=20
        ),
        _define("embedding-1", COLD, tokens, initialization="small"),
        _define("embedding-2", COLD, tokens, initialization="pytorch"),
        _define("embedding-3", COLD, factorization, kind="real", initialization="glorot"),
        _define("embedding-4", PRETRAINED, factorization, kind="real", initialization="glorot"),
        _define("embedding-5", PRETRAINED, tokens, initialization="glorot", device_count=3000),
        _define("adapter-1", PRETRAINED, adapter, kind="real", is_low_rank=True, is_declared=True),
        _define(
            "adapter-2", PRETRAINED, adapter, kind="label", is_low_rank=True, is_declared=False
        ),
        _define(
            "adapter-3", PRETRAINED, adapter, kind="clusters", is_low_rank=False, is_declared=True
        ),
        _define("density-1", COLD, families.build_mixture_density),
        _define("density-2", PRETRAINED, families.build_mixture_density),
        readings("readings-1", COLD, families.build_household_network, is_forecast=False),
        readings("readings-2", PRETRAINED, families.build_household_network, is_forecast=True),
        _define(
            "torch-1",
            PRETRAINED,
            families.build_torch_autoencoder,
            device_count=200,
            skip_reason=torch_reason,
        ),
    ]


def _list_large_cases() -> list[Case]:
    perceptron, linear = families.build_perceptron, families.build_linear
    return [
        _define("large-1", COLD, perceptron, kind="clusters", device_count=16_000),
        _define("large-2", PRETRAINED, families.build_residual, kind="real", device_count=16_000),
        _define("large-3", COLD, linear, kind="real", initialization="zeros", device_count=120_000),
    ]


CASE_SETS = {
    "development": _list_development_cases,
    "large": _list_large_cases,
    "held_out": list_held_out_cases,
}


def list_cases(
    set_name: str = "development", pattern: str = "", *, includes_skipped: bool = False
) -> list[Case]:
    """Return the runnable cases whose name matches `pattern`, and print the skipped ones."""
    cases = [case for case in CASE_SETS[set_name]() if re.search(pattern, case.name)]
    if includes_skipped:
        return cases
    for case in cases:
        if case.skip_reason:
            print(f"Skipped {case.name}: {case.skip_reason}", file=sys.stderr)
    return [case for case in cases if not case.skip_reason]
