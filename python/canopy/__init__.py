"""Client of a Canopy metadata cluster, with calls like those of `os`. See docs/client-api.md."""

from canopy._calls import DirEntry, StatResult
from canopy._client import Batch, Client, Pending
from canopy._queries import Filter, FoundEntry, TreeUsage, UsageRow

__all__ = ["Batch", "Client", "DirEntry", "Filter", "FoundEntry", "Pending", "StatResult",
           "TreeUsage", "UsageRow"]
