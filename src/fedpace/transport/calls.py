"""The definition that both ends of a call share, between nodes or between a node's processes."""

from typing import Any, Generic, TypeVar

import msgspec

RequestType = TypeVar("RequestType")
ResultType = TypeVar("ResultType")


class Call(Generic[RequestType, ResultType]):
    """Both types must be ones that msgspec can decode."""

    def __init__(self, name: str, request_type: Any, result_type: Any) -> None:
        self.name, self.request_type, self.result_type = name, request_type, result_type
        self.request_decoder = msgspec.msgpack.Decoder(request_type)
        self.result_decoder = msgspec.msgpack.Decoder(result_type)
