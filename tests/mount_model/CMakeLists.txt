# The random test of mounts. It uses only system calls and the command line, so it can also test
# another build of the program, which it finds through PATH.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(mount_model_test ${sources} ../cluster/cluster_fixture.cc ../cluster/subprocess.cc)
add_dependencies(mount_model_test canopy)
target_compile_definitions(mount_model_test PRIVATE CANOPY_PROGRAM="canopy")
target_link_libraries(mount_model_test canopy_io CLI11::CLI11 GTest::gmock)
discover_tests(mount_model_test LABELS cluster PROCESSORS 2)
