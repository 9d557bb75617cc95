add_layer(channel canopy_storage)
