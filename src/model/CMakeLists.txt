find_package(OpenSSL 3 REQUIRED GLOBAL)

add_layer(model canopy_runtime OpenSSL::Crypto)
