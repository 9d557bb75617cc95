add_layer(client canopy_io)
set_target_properties(canopy_client PROPERTIES OUTPUT_NAME canopy)
