find_package(CLI11 REQUIRED GLOBAL)

# An object library, because the linker would drop unreferenced command groups from an archive.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(REMOVE_ITEM sources ${CMAKE_CURRENT_SOURCE_DIR}/main.cc)
add_library(canopy_cli OBJECT ${sources})
target_link_libraries(canopy_cli PUBLIC canopy_allocator canopy_bench canopy_client
                      canopy_controller canopy_server canopy_fuse CLI11::CLI11)

add_executable(canopy main.cc)
target_compile_definitions(canopy PRIVATE CANOPY_VERSION="${PROJECT_VERSION}")
target_link_libraries(canopy canopy_cli)
