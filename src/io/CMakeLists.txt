find_package(nlohmann_json REQUIRED GLOBAL)
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(toml REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)

add_layer(io canopy_model Threads::Threads OpenSSL::SSL nlohmann_json::nlohmann_json
          PkgConfig::httplib PkgConfig::toml)
# Under Clang, Asio 1.22 detects this only after a standard header. Files would then differ in how
# they allocate and free its handlers.
target_compile_definitions(canopy_io PUBLIC ASIO_HAS_STD_ALIGNED_ALLOC=1)
