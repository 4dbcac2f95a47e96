"""Exceptions. Callers branch on the class or on ``code``, never on the message."""


class LockstepError(Exception):
    """A request failed. ``code`` is one of the error codes of the HTTP API."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class ConflictError(LockstepError):
    """The commit was refused, which is final for its key. Read again and use a new key."""


class OutcomeUnknownError(LockstepError):
    """The commit may or may not have taken effect. Send it again with the same key."""
