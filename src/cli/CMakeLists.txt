find_package(CLI11 REQUIRED GLOBAL)
find_package(PkgConfig REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

# An object library, because the linker would drop unreferenced command groups from an archive.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(REMOVE_ITEM sources ${CMAKE_CURRENT_SOURCE_DIR}/main.cc)
add_library(canopy_cli OBJECT ${sources})
target_link_libraries(canopy_cli PUBLIC canopy_allocator canopy_bench canopy_client
                      canopy_controller canopy_server canopy_fuse canopy_import CLI11::CLI11)
target_link_libraries(canopy_cli PUBLIC PkgConfig::prometheus microhttpd)
# Each translation unit compiles the header-only CLI11 and nlohmann-json again (journal/ci-time.md).
# The release build keeps one unit per file, because clang-tidy reads its compilation database.
if(CANOPY_SANITIZERS)
  set_target_properties(canopy_cli PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 10)
endif()

foreach(extension html css js)
  set(asset monitoring/assets/dashboard.${extension})
  file(READ ${asset} dashboard_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset})
endforeach()
configure_file(monitoring/assets/dashboard_assets.h.in dashboard_assets.h @ONLY)
set_property(SOURCE monitoring/dashboard.cc PROPERTY INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})

add_executable(canopy main.cc)
target_compile_definitions(canopy PRIVATE CANOPY_VERSION="${PROJECT_VERSION}")
target_link_libraries(canopy canopy_cli)
