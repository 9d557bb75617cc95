# The installed files and the Debian package.
set(library_directory lib/${CMAKE_LIBRARY_ARCHITECTURE})

# Compiles its layers again, so that the server is not built from position-independent libraries.
add_library(canopy_shared SHARED)
foreach(layer base runtime model storage io client)
  target_sources(canopy_shared PRIVATE $<TARGET_PROPERTY:canopy_${layer},SOURCES>)
endforeach()
target_link_libraries(canopy_shared PRIVATE canopy_client) # For its dependencies.
target_link_options(canopy_shared PRIVATE LINKER:--no-undefined
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/libcanopy.map)
target_compile_features(canopy_shared INTERFACE cxx_std_20)
set_target_properties(
  canopy_shared PROPERTIES OUTPUT_NAME canopy EXPORT_NAME canopy VERSION ${PROJECT_VERSION}
  SOVERSION 0.2) # The release that last changed the ABI.

include(CMakePackageConfigHelpers)
write_basic_package_version_file(CanopyConfigVersion.cmake COMPATIBILITY SameMajorVersion)
configure_file(canopy.pc.in canopy.pc @ONLY)

install(TARGETS canopy DESTINATION bin)
install(PROGRAMS ../scripts/demo.sh DESTINATION bin RENAME canopy-demo)
install(TARGETS canopy_shared EXPORT CanopyConfig DESTINATION ${library_directory}
        INCLUDES DESTINATION include)
install(DIRECTORY ../include/canopy DESTINATION include)
install(EXPORT CanopyConfig NAMESPACE Canopy:: DESTINATION ${library_directory}/cmake/Canopy)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/CanopyConfigVersion.cmake
        DESTINATION ${library_directory}/cmake/Canopy)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/canopy.pc DESTINATION ${library_directory}/pkgconfig)
install(DIRECTORY ../python/canopy DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME canopy)
# In the layout of the source tree, so that relative links hold.
install(DIRECTORY ../docs examples ../deploy DESTINATION share/doc/canopy)
install(FILES ../CHANGELOG.md copyright DESTINATION share/doc/canopy)
install(SCRIPT replace_source_links.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME canopy)
set(CPACK_PACKAGE_CONTACT "The Canopy project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "metadata server cluster for shared file systems")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server, fuse3")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
set(CPACK_STRIP_FILES ON)
include(CPack)
