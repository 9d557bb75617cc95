cmake_minimum_required(VERSION 3.25)
project(Canopy VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CANOPY_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
# GCC 12 reports false positives inside std::string at -O2 (GCC bug 105329).
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
if(CANOPY_SANITIZERS)
  add_compile_options(-fsanitize=${CANOPY_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${CANOPY_SANITIZERS})
  add_compile_definitions(CANOPY_HAS_SANITIZERS)
endif()
if(CANOPY_SANITIZERS MATCHES fuzzer)
  # Edge counters alone are cheap enough that libFuzzer and the tests can share one build.
  add_compile_options(-fno-sanitize-coverage=trace-cmp,indirect-calls,stack-depth)
endif()
include_directories(include src)

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

# The malloc implementation of programs. Sanitizers supply their own.
add_library(canopy_allocator INTERFACE)
if(NOT CANOPY_SANITIZERS)
  target_link_libraries(canopy_allocator INTERFACE jemalloc)
endif()

# Defines the library canopy_<name> from every source file below the current directory.
# The remaining arguments are its dependencies.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  if(sources)
    add_library(canopy_${name} STATIC ${sources})
    target_link_libraries(canopy_${name} PUBLIC ${ARGN})
  else()
    add_library(canopy_${name} INTERFACE)
    target_link_libraries(canopy_${name} INTERFACE ${ARGN})
  endif()
endfunction()

# Inlining across the layers of the request path saves a tenth of a server's CPU time
# (journal/cpu-per-operation.md). Only a program with the property CANOPY_LTO is linked that way,
# which takes a minute of CPU time; the others use the ordinary code in the same objects.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND NOT CANOPY_SANITIZERS)
  set(request_path_options
      -flto -ffat-lto-objects -fno-plt --param=early-inlining-insns=30
      --param=max-inline-insns-auto=120 --param=max-inline-insns-single=300
      --param=inline-unit-growth=200
      -Wno-array-bounds) # The inlining causes a false positive inside absl::btree_set.
  add_link_options($<IF:$<BOOL:$<TARGET_PROPERTY:CANOPY_LTO>>,-flto=auto,-fno-lto>)
endif()

# A layer depends only on layers that precede it.
foreach(layer base runtime model storage replication channel transaction namespace migration
              balancer shard io controller server client fuse import bench cli)
  add_subdirectory(src/${layer})
endforeach()
foreach(layer model storage channel transaction namespace shard server)
  target_compile_options(canopy_${layer} PRIVATE ${request_path_options})
endforeach()
set_property(TARGET canopy PROPERTY CANOPY_LTO ON)

enable_testing()
add_subdirectory(tests)
if(NOT CANOPY_SANITIZERS)
  add_subdirectory(packaging) # Clang does not link a sanitizer runtime into a shared library.
  add_subdirectory(spec)
endif()
