"""Repeated counts of copies decode each unsealed record once."""

from fedpace.extents.runs import Span, build_span, split_into_contiguous_runs
from fedpace.history import retention
from fedpace.maintenance.copy_counts import UnsealedSpans


async def test_later_listing_decodes_only_new_records(start_maintained, monkeypatch):
    cluster = await start_maintained(3, max_file_bytes=1 << 20)
    source = retention.Retention(cluster.stores["node1"], cluster.get_replica())
    spans, decode_record = UnsealedSpans(), retention.RetainedSet.decode_unsealed_records
    sequences = []

    def record_sequences(self, after_sequence=0):
        for sequence, record in decode_record(self, after_sequence):
            if self is retained:
                sequences.append(sequence)
            yield sequence, record

    retained = None
    monkeypatch.setattr(retention.RetainedSet, "decode_unsealed_records", record_sequences)
    for index in range(6):
        if index == 3:
            await cluster.seal_history()
        extent = await cluster.upload_update("node1")
        await cluster.publish_version()
        retained, other = source.capture_retained_set(), source.capture_retained_set()
        actual = await spans.list_spans(retained)
        assert actual == await UnsealedSpans().list_spans(other)
        [span] = [item for item in actual if item.file_name == extent.file_name]
        assert span.offset <= extent.offset <= span.offset + span.length - extent.length
    assert len(sequences) == len(set(sequences)) >= 12


def test_ranges_inside_an_earlier_span_are_not_counted_twice():
    ranges = [Span("file", 0, 90_000, ()), Span("file", 100, 10, ()), Span("file", 50_000, 10, ())]
    assert list(map(build_span, split_into_contiguous_runs(ranges))) == ranges[:1]
