"""What test_device.py shares with other tests."""


def updates(learner):
    """Each adapted layer's product, in float64."""
    layers = {name: each for name, each in learner.model.get_base_model().named_modules() if hasattr(each, "lora_A")}
    return {
        name: each.scaling["default"]
        * (each.lora_B["default"].weight.double() @ each.lora_A["default"].weight.double()).detach().cpu()
        for name, each in layers.items()
    }
