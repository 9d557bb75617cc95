# Each source file becomes a Google Benchmark program of the same name. They are not tests.
if(CANOPY_SANITIZERS)
  return()
endif()
find_package(benchmark REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} canopy_shard canopy_client canopy_allocator
                        benchmark::benchmark_main)
endforeach()
set_property(TARGET shard_benchmark PROPERTY CANOPY_LTO ON)
