# A larger `Attributes` broke programs that were compiled against 0.3

Fixed before the release of 0.4. Found by a model that compared the public headers of both releases.

**Problem.** Write capabilities appended four fields to `canopy::Attributes`. Three fitted its tail padding; `object_generation` did not.
The struct grew from 112 to 120 bytes, `Response` from 224 to 232 and `DirectoryEntry` from 200 to 208, while the library stayed
`libcanopy.so.0.2`. A C++ program that was compiled against 0.3 would read a response's strings and entries at wrong offsets, and the library
would write past its `Response`. The C API and Python were not affected.

No test saw it: `full_stop_test.sh` compiled the old manual's examples against the new headers.

**Options.** A new SOVERSION makes every site recompile every C and C++ program, and replace copies of the Python package. Instead,
`object_generation` now uses the four bytes of padding behind `writer_count`. The field macros encode in declaration order, which a first attempt overlooked, so
`Attributes` has a `tie_fields` of its own that keeps the encoding.
`Attributes` has no padding left, so its next field needs a new SOVERSION.

**Tests.** `AbiTest` pins the sizes and offsets. `full_stop_test.sh` compiles the examples against the old headers.
