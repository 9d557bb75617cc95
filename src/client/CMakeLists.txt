add_layer(client canopy_io)
