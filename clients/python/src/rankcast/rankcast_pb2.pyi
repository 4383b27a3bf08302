from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    STATE_UNSPECIFIED: _ClassVar[State]
    STATE_LIVE: _ClassVar[State]
    STATE_BEHIND: _ClassVar[State]
    STATE_SILENT: _ClassVar[State]
STATE_UNSPECIFIED: State
STATE_LIVE: State
STATE_BEHIND: State
STATE_SILENT: State

class DescribeRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Description(_message.Message):
    __slots__ = ("deployment", "node", "role", "streams", "topology_version")
    DEPLOYMENT_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    ROLE_FIELD_NUMBER: _ClassVar[int]
    STREAMS_FIELD_NUMBER: _ClassVar[int]
    TOPOLOGY_VERSION_FIELD_NUMBER: _ClassVar[int]
    deployment: str
    node: str
    role: str
    streams: _containers.RepeatedScalarFieldContainer[str]
    topology_version: int
    def __init__(self, deployment: _Optional[str] = ..., node: _Optional[str] = ..., role: _Optional[str] = ..., streams: _Optional[_Iterable[str]] = ..., topology_version: _Optional[int] = ...) -> None: ...

class Publisher(_message.Message):
    __slots__ = ("stream", "id")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    stream: str
    id: str
    def __init__(self, stream: _Optional[str] = ..., id: _Optional[str] = ...) -> None: ...

class PublishRequest(_message.Message):
    __slots__ = ("open", "offers")
    OPEN_FIELD_NUMBER: _ClassVar[int]
    OFFERS_FIELD_NUMBER: _ClassVar[int]
    open: Open
    offers: _containers.RepeatedCompositeFieldContainer[Offer]
    def __init__(self, open: _Optional[_Union[Open, _Mapping]] = ..., offers: _Optional[_Iterable[_Union[Offer, _Mapping]]] = ...) -> None: ...

class Open(_message.Message):
    __slots__ = ("publisher", "instance", "clock", "returns_after", "progress", "patience_ms")
    PUBLISHER_FIELD_NUMBER: _ClassVar[int]
    INSTANCE_FIELD_NUMBER: _ClassVar[int]
    CLOCK_FIELD_NUMBER: _ClassVar[int]
    RETURNS_AFTER_FIELD_NUMBER: _ClassVar[int]
    PROGRESS_FIELD_NUMBER: _ClassVar[int]
    PATIENCE_MS_FIELD_NUMBER: _ClassVar[int]
    publisher: Publisher
    instance: int
    clock: bool
    returns_after: int
    progress: bool
    patience_ms: int
    def __init__(self, publisher: _Optional[_Union[Publisher, _Mapping]] = ..., instance: _Optional[int] = ..., clock: bool = ..., returns_after: _Optional[int] = ..., progress: bool = ..., patience_ms: _Optional[int] = ...) -> None: ...

class Offer(_message.Message):
    __slots__ = ("request", "payload", "valid_for_ms", "made_us")
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    VALID_FOR_MS_FIELD_NUMBER: _ClassVar[int]
    MADE_US_FIELD_NUMBER: _ClassVar[int]
    request: int
    payload: bytes
    valid_for_ms: int
    made_us: int
    def __init__(self, request: _Optional[int] = ..., payload: _Optional[bytes] = ..., valid_for_ms: _Optional[int] = ..., made_us: _Optional[int] = ...) -> None: ...

class PublishReply(_message.Message):
    __slots__ = ("opened", "outcomes", "bundle_us", "clock_us", "busy")
    OPENED_FIELD_NUMBER: _ClassVar[int]
    OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    BUNDLE_US_FIELD_NUMBER: _ClassVar[int]
    CLOCK_US_FIELD_NUMBER: _ClassVar[int]
    BUSY_FIELD_NUMBER: _ClassVar[int]
    opened: LastRequest
    outcomes: _containers.RepeatedCompositeFieldContainer[Outcome]
    bundle_us: int
    clock_us: int
    busy: bool
    def __init__(self, opened: _Optional[_Union[LastRequest, _Mapping]] = ..., outcomes: _Optional[_Iterable[_Union[Outcome, _Mapping]]] = ..., bundle_us: _Optional[int] = ..., clock_us: _Optional[int] = ..., busy: bool = ...) -> None: ...

class LastRequest(_message.Message):
    __slots__ = ("request", "next", "forgotten_below")
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    FORGOTTEN_BELOW_FIELD_NUMBER: _ClassVar[int]
    request: int
    next: int
    forgotten_below: int
    def __init__(self, request: _Optional[int] = ..., next: _Optional[int] = ..., forgotten_below: _Optional[int] = ...) -> None: ...

class CheckSentRequest(_message.Message):
    __slots__ = ("publisher", "payloads", "instance")
    PUBLISHER_FIELD_NUMBER: _ClassVar[int]
    PAYLOADS_FIELD_NUMBER: _ClassVar[int]
    INSTANCE_FIELD_NUMBER: _ClassVar[int]
    publisher: Publisher
    payloads: _containers.RepeatedScalarFieldContainer[bytes]
    instance: int
    def __init__(self, publisher: _Optional[_Union[Publisher, _Mapping]] = ..., payloads: _Optional[_Iterable[bytes]] = ..., instance: _Optional[int] = ...) -> None: ...

class CheckSentReply(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class OutcomeRequest(_message.Message):
    __slots__ = ("publisher", "request")
    PUBLISHER_FIELD_NUMBER: _ClassVar[int]
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    publisher: Publisher
    request: int
    def __init__(self, publisher: _Optional[_Union[Publisher, _Mapping]] = ..., request: _Optional[int] = ...) -> None: ...

class Outcome(_message.Message):
    __slots__ = ("request", "committed", "not_sent", "unknown")
    class Committed(_message.Message):
        __slots__ = ("seq",)
        SEQ_FIELD_NUMBER: _ClassVar[int]
        seq: int
        def __init__(self, seq: _Optional[int] = ...) -> None: ...
    class NotSent(_message.Message):
        __slots__ = ("reason", "retry")
        REASON_FIELD_NUMBER: _ClassVar[int]
        RETRY_FIELD_NUMBER: _ClassVar[int]
        reason: str
        retry: bool
        def __init__(self, reason: _Optional[str] = ..., retry: bool = ...) -> None: ...
    class Unknown(_message.Message):
        __slots__ = ("reason",)
        REASON_FIELD_NUMBER: _ClassVar[int]
        reason: str
        def __init__(self, reason: _Optional[str] = ...) -> None: ...
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    NOT_SENT_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    request: int
    committed: Outcome.Committed
    not_sent: Outcome.NotSent
    unknown: Outcome.Unknown
    def __init__(self, request: _Optional[int] = ..., committed: _Optional[_Union[Outcome.Committed, _Mapping]] = ..., not_sent: _Optional[_Union[Outcome.NotSent, _Mapping]] = ..., unknown: _Optional[_Union[Outcome.Unknown, _Mapping]] = ...) -> None: ...

class Position(_message.Message):
    __slots__ = ("deployment", "stream", "next", "last")
    DEPLOYMENT_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    deployment: str
    stream: str
    next: int
    last: LastBatch
    def __init__(self, deployment: _Optional[str] = ..., stream: _Optional[str] = ..., next: _Optional[int] = ..., last: _Optional[_Union[LastBatch, _Mapping]] = ...) -> None: ...

class LastBatch(_message.Message):
    __slots__ = ("seq", "history")
    SEQ_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    seq: int
    history: int
    def __init__(self, seq: _Optional[int] = ..., history: _Optional[int] = ...) -> None: ...

class Start(_message.Message):
    __slots__ = ("at", "oldest", "now")
    AT_FIELD_NUMBER: _ClassVar[int]
    OLDEST_FIELD_NUMBER: _ClassVar[int]
    NOW_FIELD_NUMBER: _ClassVar[int]
    at: Position
    oldest: str
    now: str
    def __init__(self, at: _Optional[_Union[Position, _Mapping]] = ..., oldest: _Optional[str] = ..., now: _Optional[str] = ...) -> None: ...

class SubscribeRequest(_message.Message):
    __slots__ = ("starts", "headers", "clock_us", "window_bytes", "read", "leases", "wait_for_missing", "leave", "timely")
    STARTS_FIELD_NUMBER: _ClassVar[int]
    HEADERS_FIELD_NUMBER: _ClassVar[int]
    CLOCK_US_FIELD_NUMBER: _ClassVar[int]
    WINDOW_BYTES_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    LEASES_FIELD_NUMBER: _ClassVar[int]
    WAIT_FOR_MISSING_FIELD_NUMBER: _ClassVar[int]
    LEAVE_FIELD_NUMBER: _ClassVar[int]
    TIMELY_FIELD_NUMBER: _ClassVar[int]
    starts: _containers.RepeatedCompositeFieldContainer[Start]
    headers: bool
    clock_us: int
    window_bytes: int
    read: int
    leases: bool
    wait_for_missing: bool
    leave: _containers.RepeatedScalarFieldContainer[str]
    timely: bool
    def __init__(self, starts: _Optional[_Iterable[_Union[Start, _Mapping]]] = ..., headers: bool = ..., clock_us: _Optional[int] = ..., window_bytes: _Optional[int] = ..., read: _Optional[int] = ..., leases: bool = ..., wait_for_missing: bool = ..., leave: _Optional[_Iterable[str]] = ..., timely: bool = ...) -> None: ...

class SubscribeReply(_message.Message):
    __slots__ = ("events", "as_of_us", "leases", "missing")
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    AS_OF_US_FIELD_NUMBER: _ClassVar[int]
    LEASES_FIELD_NUMBER: _ClassVar[int]
    MISSING_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[Event]
    as_of_us: int
    leases: _containers.RepeatedCompositeFieldContainer[Lease]
    missing: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., as_of_us: _Optional[int] = ..., leases: _Optional[_Iterable[_Union[Lease, _Mapping]]] = ..., missing: _Optional[_Iterable[str]] = ...) -> None: ...

class Lease(_message.Message):
    __slots__ = ("stream", "until_us")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    UNTIL_US_FIELD_NUMBER: _ClassVar[int]
    stream: str
    until_us: int
    def __init__(self, stream: _Optional[str] = ..., until_us: _Optional[int] = ...) -> None: ...

class Event(_message.Message):
    __slots__ = ("stream", "begin", "batch", "gap", "state")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    BEGIN_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    GAP_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    stream: str
    begin: Position
    batch: Batch
    gap: Gap
    state: State
    def __init__(self, stream: _Optional[str] = ..., begin: _Optional[_Union[Position, _Mapping]] = ..., batch: _Optional[_Union[Batch, _Mapping]] = ..., gap: _Optional[_Union[Gap, _Mapping]] = ..., state: _Optional[_Union[State, str]] = ...) -> None: ...

class Batch(_message.Message):
    __slots__ = ("seq", "payload", "publisher", "request", "valid_for_ms", "age", "stale", "header", "history")
    SEQ_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    PUBLISHER_FIELD_NUMBER: _ClassVar[int]
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    VALID_FOR_MS_FIELD_NUMBER: _ClassVar[int]
    AGE_FIELD_NUMBER: _ClassVar[int]
    STALE_FIELD_NUMBER: _ClassVar[int]
    HEADER_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    seq: int
    payload: bytes
    publisher: str
    request: int
    valid_for_ms: int
    age: Age
    stale: bool
    header: bytes
    history: int
    def __init__(self, seq: _Optional[int] = ..., payload: _Optional[bytes] = ..., publisher: _Optional[str] = ..., request: _Optional[int] = ..., valid_for_ms: _Optional[int] = ..., age: _Optional[_Union[Age, _Mapping]] = ..., stale: bool = ..., header: _Optional[bytes] = ..., history: _Optional[int] = ...) -> None: ...

class Age(_message.Message):
    __slots__ = ("at_most_us", "as_of_us")
    AT_MOST_US_FIELD_NUMBER: _ClassVar[int]
    AS_OF_US_FIELD_NUMBER: _ClassVar[int]
    at_most_us: int
    as_of_us: int
    def __init__(self, at_most_us: _Optional[int] = ..., as_of_us: _Optional[int] = ...) -> None: ...

class Gap(_message.Message):
    __slots__ = ("first", "next", "cause", "notice", "history", "diverged")
    class Cause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        CAUSE_UNSPECIFIED: _ClassVar[Gap.Cause]
        CAUSE_EXPIRED: _ClassVar[Gap.Cause]
        CAUSE_LOG_RESTARTED: _ClassVar[Gap.Cause]
    CAUSE_UNSPECIFIED: Gap.Cause
    CAUSE_EXPIRED: Gap.Cause
    CAUSE_LOG_RESTARTED: Gap.Cause
    FIRST_FIELD_NUMBER: _ClassVar[int]
    NEXT_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    NOTICE_FIELD_NUMBER: _ClassVar[int]
    HISTORY_FIELD_NUMBER: _ClassVar[int]
    DIVERGED_FIELD_NUMBER: _ClassVar[int]
    first: int
    next: int
    cause: Gap.Cause
    notice: bytes
    history: int
    diverged: bool
    def __init__(self, first: _Optional[int] = ..., next: _Optional[int] = ..., cause: _Optional[_Union[Gap.Cause, str]] = ..., notice: _Optional[bytes] = ..., history: _Optional[int] = ..., diverged: bool = ...) -> None: ...

class TakeoverRequest(_message.Message):
    __slots__ = ("stream",)
    STREAM_FIELD_NUMBER: _ClassVar[int]
    stream: str
    def __init__(self, stream: _Optional[str] = ...) -> None: ...

class TakeoverReply(_message.Message):
    __slots__ = ("epoch",)
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    def __init__(self, epoch: _Optional[int] = ...) -> None: ...

class StatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class StatusReply(_message.Message):
    __slots__ = ("json",)
    JSON_FIELD_NUMBER: _ClassVar[int]
    json: str
    def __init__(self, json: _Optional[str] = ...) -> None: ...

class TopologyRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class SignedTopology(_message.Message):
    __slots__ = ("topology",)
    TOPOLOGY_FIELD_NUMBER: _ClassVar[int]
    topology: bytes
    def __init__(self, topology: _Optional[bytes] = ...) -> None: ...

class ApplyReply(_message.Message):
    __slots__ = ("version",)
    VERSION_FIELD_NUMBER: _ClassVar[int]
    version: int
    def __init__(self, version: _Optional[int] = ...) -> None: ...
