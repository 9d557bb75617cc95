add_layer(transaction canopy_channel)
