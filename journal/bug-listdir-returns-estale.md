# A listing by path failed with `ESTALE`

Found by a model that tested the clients.

**Symptom.** 6 to 10% of the listings of a directory that another client kept replacing failed.

**Cause.** The path is resolved to a handle, and the directory was replaced before its first page.

**Fix.** The C++ and Python libraries and `fs ls` resolve the path again while that yields another handle. `scandir` still raises `ESTALE` on a later
page, because a silent end would truncate the listing of a directory that has left a confined key's subtree.

**Test.** `ClientLibraryTest.ListsADirectoryThatIsBeingReplaced` and `test_listdir_of_a_directory_that_is_being_replaced`.
