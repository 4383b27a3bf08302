"""Why a call failed."""


class Error(Exception):
    """Any failure that this package reports."""


class Unavailable(Error):
    """The node cannot be reached, or cannot serve yet. Try again, here or at another node."""


class Refused(Error):
    """The request is wrong or not granted. Trying it again will not help."""


class NotSent(Error):
    """The batch was certainly not sent."""


class Unknown(Error):
    """The batch may yet be committed. `Client.outcome` can tell."""
