# Each subdirectory tests the layer of the same name and becomes the program <layer>_test.
file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.cc)
foreach(source ${sources})
  cmake_path(GET source PARENT_PATH layer)
  if(NOT TARGET ${layer}_test)
    add_executable(${layer}_test)
    target_link_libraries(${layer}_test canopy_${layer} GTest::gmock GTest::gtest_main)
    discover_tests(${layer}_test LABELS unit-${layer})
  endif()
  target_sources(${layer}_test PRIVATE ${source})
endforeach()

# The conformance test compares a shard with the file system model.
target_link_libraries(shard_test canopy_bench)
set_property(SOURCE shard/golden_bytes_test.cc PROPERTY COMPILE_DEFINITIONS
             CANOPY_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
