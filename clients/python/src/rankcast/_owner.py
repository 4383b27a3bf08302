"""Refusing what a fork or Python's exit has left without its threads."""

import os
import sys

from ._errors import Error, Refused


class Owner:
    """The process that made an object. A forked child has neither its threads nor a connection of its own."""

    def __init__(self) -> None:
        self._pid = os.getpid()

    def is_parent(self) -> bool:
        return self._pid != os.getpid()

    def check(self, failure: type[Error] = Refused) -> None:
        if self.is_parent():
            raise failure("this was made before the process forked; make another in the child")

    def has_threads(self) -> bool:
        """After `atexit`, Python stops them wherever they are, so their locks may stay held."""
        return self._pid == os.getpid() and not sys.is_finalizing()

    def check_threads(self, failure: type[Error] = Refused) -> None:
        if not self.has_threads():
            self.check(failure)
            raise failure("Python is exiting, and has stopped its threads; do this before the program ends")
