// Marks the expectation that an open bug violates. docs/known-issues.md lists those bugs.
#pragma once

#include <gtest/gtest-spi.h>

// `expectation` is one EXPECT_* of the correct behaviour. The test passes only while it fails, so a
// fix must remove the mark. A failure anywhere else, such as in the set-up, still fails the test.
#define EXPECT_KNOWN_BUG(expectation) EXPECT_NONFATAL_FAILURE(expectation, "")
