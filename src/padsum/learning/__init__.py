"""Jobs, models, local training, the privacy defence and quantization."""
