"""The held-out cases: eight families, each with a cold and a pretrained start."""

from functools import partial
from pathlib import Path

from benchmarks.policy.held_out import families
from benchmarks.policy.suite.case import COLD, PRETRAINED, Case, define_case

_define = partial(define_case, Path(__file__).parent)


def list_held_out_cases() -> list[Case]:
    return [
        _define("attention-1", COLD, families.build_transformer, initialization="small"),
        _define("attention-2", PRETRAINED, families.build_transformer, initialization="glorot"),
        _define("graph-1", COLD, families.build_graph_network),
        _define("graph-2", PRETRAINED, families.build_graph_network),
        _define("experts-1", COLD, families.build_experts),
        _define("experts-2", PRETRAINED, families.build_experts),
        _define("experts-3", COLD, families.build_experts, device_count=3000),
        _define("siamese-1", COLD, families.build_siamese, has_margin=False),
        _define("siamese-2", PRETRAINED, families.build_siamese, has_margin=False),
        _define("siamese-3", COLD, families.build_siamese, has_margin=True),
        _define("hazard-1", COLD, families.build_cross_network, is_censored=True),
        _define("hazard-2", PRETRAINED, families.build_cross_network, is_censored=False),
        _define("hazard-3", COLD, families.build_cross_network, is_censored=False),
        _define("dynamics-1", COLD, families.build_differential_equation),
        _define("dynamics-2", PRETRAINED, families.build_differential_equation),
        _define("dynamics-3", COLD, families.build_differential_equation, device_count=40),
        _define("field-1", COLD, families.build_coordinate_network),
        _define("field-2", PRETRAINED, families.build_coordinate_network),
        _define("ordinal-1", COLD, families.build_radial_basis_network),
        _define("ordinal-2", PRETRAINED, families.build_radial_basis_network),
    ]
