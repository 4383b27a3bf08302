"""Waiting for the Rust client, which itself never blocks."""

import logging
import select
from collections.abc import Callable, Iterator
from typing import ParamSpec, TypeVar

from . import _errors, _events, _native

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")

# A sleep ends this soon, for warnings, and for a signal that went to another thread.
_LONGEST_SLEEP_MS = 100

log = logging.getLogger("rankcast")

_native.set_classes(
    {
        **vars(_errors),
        **vars(_events),
        **_events.GapCause.__members__,
        **_events.State.__members__,
        "new": object.__new__,
        "range": range,
    }
)


def wait(
    call: Callable[_Arguments, Iterator[tuple[int | None, _Result]]],
    /,
    *arguments: _Arguments.args,
    **keywords: _Arguments.kwargs,
) -> _Result:
    """Makes a native call, and returns its result. An exception meanwhile cancels it.

    Only the `for` holds the call, so no traceback keeps it alive. Python runs a signal's handler only at a
    call or a jump back, and there is neither between the result and the `return`.
    """
    for descriptor, result in call(*arguments, **keywords):
        if descriptor is None:
            return result
        log_warnings()
        sleeper = select.poll()
        sleeper.register(descriptor, select.POLLIN)
        sleeper.poll(_LONGEST_SLEEP_MS)
    raise AssertionError("a call ended with no result")


def log_warnings() -> None:
    for warning in _native.take_warnings():
        log.warning("%s", warning)
