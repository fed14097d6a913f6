"""Which watch events a follower trusts."""

from fedpace.log.etcd.follower import Follower
from fedpace.log.etcd.keyspace import Position


def test_event_after_a_skipped_revision_is_left_to_a_range_read():
    """A member that has dropped revision 12 gives its version, 11, to the next record."""
    follower = Follower(None, None, Position(9, 10))
    follower._buffer_record(b"tenth", Position(10, 11))
    follower._buffer_record(b"twelfth", Position(11, 13))
    assert follower._take_buffered_records(Position(9, 10)) == ([b"tenth"], Position(10, 11))
    assert follower._take_buffered_records(Position(11, 12)) == ([], Position(11, 12))
